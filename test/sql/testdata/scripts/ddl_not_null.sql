-- since 18
CREATE TABLE crates (id int PRIMARY KEY, weight int CONSTRAINT weighed NOT NULL, label text NOT NULL, note text, gap int);
INSERT INTO crates VALUES (1, 5, 'a', 'x', NULL), (2, 6, 'b', 'y', 1);
ALTER TABLE crates ADD CONSTRAINT no_gap NOT NULL gap NOT VALID;
COMMENT ON CONSTRAINT weighed ON crates IS 'by law';
CREATE TABLE loads (kind int, size int) PARTITION BY LIST (kind);
CREATE TABLE light PARTITION OF loads (size CONSTRAINT sized NOT NULL) FOR VALUES IN (1);
CREATE TABLE lids (id int PRIMARY KEY, colour text CONSTRAINT coloured NOT NULL);
-- fork
SELECT id FROM crates ORDER BY gap DESC LIMIT 1;
ALTER TABLE crates ADD shelf int CONSTRAINT shelved NOT NULL DEFAULT 0;
ALTER TABLE crates ALTER gap SET NOT NULL;
UPDATE crates SET gap = 0 WHERE gap IS NULL;
ALTER TABLE crates VALIDATE CONSTRAINT no_gap;
ALTER TABLE crates RENAME CONSTRAINT weighed TO on_the_scales;
ALTER TABLE crates DROP CONSTRAINT crates_label_not_null;
INSERT INTO crates VALUES (3, 7, NULL, 'z', 1);
ALTER TABLE crates ALTER note SET NOT NULL;
ALTER TABLE crates RENAME TO old_crates;
CREATE TABLE crates (id int PRIMARY KEY, note text NOT NULL, owner text CONSTRAINT owned NOT NULL);
CREATE TABLE copies (LIKE old_crates);
ALTER TABLE lids RENAME CONSTRAINT lids_id_not_null TO covers_id_not_null;
COMMENT ON CONSTRAINT coloured ON lids IS 'never clear';
ALTER TABLE loads ADD worth int;
ALTER TABLE light RENAME CONSTRAINT sized TO measured;
CREATE DOMAIN mass int CONSTRAINT has_mass NOT NULL;
ALTER DOMAIN mass SET DEFAULT 1;
CREATE TEMP TABLE spare (LIKE lids);
SELECT conname FROM pg_constraint WHERE conrelid = 'spare'::regclass;
