SELECT pid, coalesce(wait_event_type IN ('Lock', 'Timeout', 'Client'), false) FROM pg_stat_get_activity(NULL) WHERE pid = ANY ($1::int8[])
