-- Holds for each session what lastval() gave before Tine drew a history order. See tine.create_recorder.
CREATE UNLOGGED SEQUENCE tine.last_drawn MINVALUE -9223372036854775808 CYCLE;
GRANT SELECT ON tine.last_drawn TO PUBLIC;
