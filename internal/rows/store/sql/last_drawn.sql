-- Main's sequences, those that it keeps for branches, and its OIDs. One that is being altered is passed over.
SELECT jsonb_object_agg(sequence, last_value) FROM (
    SELECT sequence, last_value FROM (
        SELECT object::oid FROM tine.objects WHERE (to_xid, kind) = ('9223372036854775807', 'sequence') UNION SELECT sequence FROM tine.annexed_sequences
    ) lent (sequence), tine.readable_state(sequence) WHERE is_called
    UNION ALL SELECT 0, tine.new_oid()::int8
) drawn
