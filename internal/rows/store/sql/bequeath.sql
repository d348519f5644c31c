-- Gives branch $2 the sequences of the branches $1, which no longer have them to themselves.
WITH theirs AS (
    SELECT sequence, annex FROM tine.annexed_sequences WHERE branch = ANY ($1)
), shared AS (
    UPDATE tine.sequences SET owner = NULL WHERE sequence IN (SELECT sequence FROM theirs)
)
UPDATE tine.annexes SET branch = least(branch, $2) WHERE name IN (SELECT annex FROM theirs)
