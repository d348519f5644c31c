CREATE TABLE t (day date, "Kind" text, n int) PARTITION BY RANGE (day, n);
CREATE TABLE early PARTITION OF t FOR VALUES FROM ('2020-01-01', 0) TO ('2021-01-01', 0) PARTITION BY LIST ("Kind");
CREATE TABLE early_a PARTITION OF early FOR VALUES IN ('a');
INSERT INTO t VALUES ('2020-02-02', 'a', 1);
-- fork
/* @detail */ INSERT INTO t VALUES ('2022-02-02', 'a', 1);
/* @detail */ INSERT INTO t VALUES (NULL, 'a', 1);
/* @detail */ INSERT INTO t VALUES ('2020-02-02', 'b', 1);
/* @detail */ INSERT INTO early VALUES ('2020-02-02', NULL, 1);
/* @detail */ UPDATE t SET day = '2019-01-01';
ALTER TABLE t RENAME n TO "order";
/* @detail */ INSERT INTO t VALUES ('2022-02-02', 'a', 1);
CREATE TABLE bare (n int) PARTITION BY LIST ((n + 1));
/* @message */ INSERT INTO bare VALUES (1);
