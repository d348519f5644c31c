CREATE TYPE size AS ENUM ('small', 'large');
CREATE TABLE parcels (id serial PRIMARY KEY, "order" bigint NOT NULL REFERENCES orders, size size);
CREATE INDEX ON parcels ("order");
ALTER TABLE customers ADD joined date DEFAULT '2020-01-01';
ALTER TABLE later RENAME TO sooner;
ALTER TABLE shops ADD motto text DEFAULT 'hello';
CREATE INDEX ON shops USING gist (motto gist_trgm_ops);
CREATE VIEW outlooks AS SELECT joined, gladdest(mood) FROM customers GROUP BY joined;
