-- The sequences that branches $1 had made by snapshot $2, and the statements that make them on
-- main's server. A position that had ended by then, and that no cut of its branch sees, is of no use to anyone else.
SELECT array_agg(s.sequence), coalesce(string_agg(format('SELECT tine.lodge_sequence(%s, %L, %s, %L, %L, %s, %L, %L)',
    s.sequence, annex, branch, (parse_ident(local::text))[2], ARRAY[seqincrement, seqmin, seqmax, seqcycle::int], seqstart, last_value, is_called), ';'), '')
FROM tine.annexed_sequences a JOIN tine.sequences s USING (sequence) JOIN pg_sequence ON seqrelid = local, tine.sequence_state(s.sequence)
WHERE branch = ANY ($1) AND pg_visible_in_snapshot(created, $2::text::pg_snapshot) AND NOT EXISTS (
    SELECT FROM tine.positions p WHERE p.real = s.sequence AND pg_visible_in_snapshot(to_xid, $2::text::pg_snapshot) AND NOT EXISTS (
        SELECT FROM tine.markers m WHERE m.branch = p.branch AND tine.current_in(snapshot, from_xid, to_xid)))
