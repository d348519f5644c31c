CREATE TABLE stock (id int PRIMARY KEY, sku text CONSTRAINT one_sku UNIQUE, qty int NOT NULL DEFAULT 0, slot int, live bool);
CREATE UNIQUE INDEX one_slot ON stock (slot) WHERE live;
CREATE TABLE people (id int PRIMARY KEY, email text, visits int);
CREATE UNIQUE INDEX one_email ON people (lower(email));
INSERT INTO stock VALUES (1, 'a', 1, 1, true), (2, 'b', 2, 1, false);
INSERT INTO people VALUES (1, 'Ada', 1);
-- fork
INSERT INTO stock (id, sku) VALUES (1, 'x'), (3, 'b'), (4, 'd'), (4, 'e') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO stock (id, sku) VALUES (5, 'a') ON CONFLICT (id) DO NOTHING;
INSERT INTO stock (id, qty) VALUES (1, 5), (6, 6) ON CONFLICT (id) DO UPDATE SET qty = stock.qty + excluded.qty RETURNING *;
INSERT INTO stock AS s (id, sku) VALUES (7, 'a') ON CONFLICT ON CONSTRAINT one_sku DO UPDATE SET qty = s.qty * 2 WHERE s.qty > 100 RETURNING *;
INSERT INTO stock AS s (id, sku) VALUES (7, 'a') ON CONFLICT (sku) DO UPDATE SET id = excluded.id RETURNING *;
INSERT INTO stock (id) VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET qty = 1;
INSERT INTO stock (id) VALUES (2) ON CONFLICT (qty) DO NOTHING;
INSERT INTO stock (id, qty) VALUES (2, NULL) ON CONFLICT DO NOTHING;
INSERT INTO stock (id, slot, live) VALUES (8, 1, true) ON CONFLICT (slot) WHERE live DO UPDATE SET qty = 99 RETURNING *;
INSERT INTO people VALUES (2, 'ADA', 1) ON CONFLICT (lower(email)) DO UPDATE SET visits = people.visits + 1 RETURNING *;
INSERT INTO people VALUES (1, 'x', 1), (3, 'y', 1) ON CONFLICT (id) DO UPDATE SET visits = 0 RETURNING id, xmax = 0 AS inserted;
MERGE INTO stock s USING (VALUES (2, 5), (4, -1), (9, 9), (10, 0)) v (id, qty) ON s.id = v.id
WHEN MATCHED AND v.qty < 0 THEN DELETE
WHEN MATCHED THEN UPDATE SET qty = s.qty + v.qty
WHEN NOT MATCHED AND v.qty > 0 THEN INSERT (id, qty) VALUES (v.id, v.qty)
WHEN NOT MATCHED THEN DO NOTHING;
MERGE INTO stock s USING (VALUES (2), (2)) v (id) ON s.id = v.id WHEN MATCHED THEN UPDATE SET qty = 0;
MERGE INTO people USING stock ON people.id = stock.id WHEN NOT MATCHED THEN INSERT VALUES (stock.id, 'p' || stock.id, qty);
SELECT * FROM stock;
MERGE INTO people USING generate_series(71, 72) g (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, g::text, g + 1);
MERGE INTO people USING jsonb_array_elements('[72, 73]') e ON id = e::int WHEN NOT MATCHED THEN INSERT VALUES (value::int, e::text, 0);
MERGE INTO people USING generate_series(73, 74) g ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, g::text, g.g);
SELECT * FROM people WHERE id > 70 ORDER BY id;
-- xmax is no part of the row.
CREATE TABLE told (id int PRIMARY KEY, n int);
INSERT INTO told VALUES (1, 1);
INSERT INTO told VALUES (1, 2), (2, 2) ON CONFLICT (id) DO UPDATE SET n = 3 RETURNING told, to_jsonb(told), told.*, xmax = 0;
INSERT INTO told VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = 4 RETURNING ROW(told.*), xmax = 0 /* @refused */;
