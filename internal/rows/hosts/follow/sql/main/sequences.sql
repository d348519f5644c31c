-- The state of sequences $1 (NULL: those of main's schema), and the last value of each, unless that is the one in $2.
SELECT array_agg(sequence), array_agg(CASE WHEN is_called THEN last_value END), jsonb_agg(jsonb_build_object(
    'sequence', sequence, 'increment', seqincrement, 'options', to_jsonb(options) || jsonb_build_object('file', tine.sequence_file(sequence)), 'last_value', last_value, 'is_called', is_called,
    'seen', pg_snapshot_xmax(pg_current_snapshot())))
FROM (
    SELECT sequence FROM unnest(
        coalesce($1::oid[], ARRAY(SELECT object::oid FROM tine.objects WHERE (to_xid, kind) = ('9223372036854775807', 'sequence'))), $2::int8[]) u (sequence, known)
    WHERE $2 IS NULL OR pg_sequence_last_value(sequence) IS DISTINCT FROM known OFFSET 0
) moved, tine.sequence_options(sequence) options, tine.readable_state(sequence)
WHERE seqrelid IS NOT NULL
