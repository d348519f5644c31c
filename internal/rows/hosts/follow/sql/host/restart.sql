UPDATE tine.following SET described = NULL, pulled = NULL, opened = NULL, served = NULL, served_at = NULL;
DELETE FROM tine.behind;
UPDATE tine.copies SET snapshot = NULL;
SELECT tine.drop_generation(generation) FROM tine.generations WHERE branch = 1;
SELECT tine.forget_sequences(ARRAY(SELECT sequence FROM tine.borrowed WHERE sequence <> 0));
DELETE FROM tine.ends;
DELETE FROM tine.draws WHERE marker NOT IN (SELECT id FROM tine.markers);
