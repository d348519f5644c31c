-- Gives branch $1 generation $2, and the side tables, types and sequences that the branches $3 made.
-- It becomes their owner only if it will outlive those branches, which $4 says.
WITH tables AS (
    UPDATE tine.tables SET branch = $1 WHERE branch = ANY ($3) AND $4
), annexes AS (
    UPDATE tine.annexes SET branch = $1 WHERE branch = ANY ($3) AND $4
), sequences AS (
    UPDATE tine.sequences SET owner = NULL WHERE owner = ANY ($3)
)
SELECT tine.put_generation($1, $2)
