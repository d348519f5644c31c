-- About one row in 200 of each large table.
UPDATE bench.buyers SET balance = balance + 1 WHERE id % 200 = 7;
UPDATE bench.products SET size = size + 1 WHERE id % 200 = 7;
UPDATE bench.stock SET held = held + 1 WHERE product % 200 = 7;
UPDATE bench.orders SET total = total + 1 WHERE id % 200 = 7;
UPDATE bench.lines SET price = price + 1 WHERE "order" % 400 = 7;
DELETE FROM bench.lines WHERE "order" % 400 = 8 AND line = 2;
INSERT INTO bench.visits SELECT timestamp '2040-01-01' + id * interval '1 minute', buyer, remark FROM bench.orders WHERE id % 200 = 7;
UPDATE bench.articles SET body = body || ' w123' WHERE id % 2000 = 7;
UPDATE bench.articles SET code = code + 1 WHERE id % 200 = 8;
UPDATE bench.carts SET label = label || '.' WHERE id % 200 = 7;
UPDATE bench.samples SET level = level + 1 WHERE id < 1000;
