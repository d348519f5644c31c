-- PostgreSQL fills a held cursor inside the commit, after all deferred triggers. Only another that is as new can run later.
-- The session's role may have no right to any function of Tine's, so the notice is the one for a name that is too long.
DECLARE "tine's lookout" NO SCROLL CURSOR WITH HOLD FOR
SELECT pg_catalog.to_regtype(pg_catalog.textcat(
    'tine_has_seen_that_nothing_can_keep_this_commit_from_waiting_', pg_catalog.set_config('client_min_messages', 'notice', true)))
FROM pg_catalog.pg_cursor()
WHERE is_holdable AND creation_time OPERATOR(pg_catalog.>=) pg_catalog.now()
HAVING pg_catalog.count(*) OPERATOR(pg_catalog.=) 1 AND pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) 'on'
