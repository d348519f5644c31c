ALTER TABLE tine.draws ADD IF NOT EXISTS tally int8;
CREATE INDEX IF NOT EXISTS draws_tally ON tine.draws (tally) WHERE tally IS NOT NULL;
