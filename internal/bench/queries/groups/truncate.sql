-- truncate
TRUNCATE bench.samples;
-- a later read
TRUNCATE bench.samples;
SELECT count(*) FROM bench.samples;
