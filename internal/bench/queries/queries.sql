-- count
SELECT count(*) FROM bench.lines;
-- filtered sum
SELECT sum(price * discount) FROM bench.lines WHERE shipped >= '2022-01-01' AND shipped < '2023-01-01' AND discount > 0.07 AND quantity < 20;
-- grouped totals
SELECT carrier, returned, count(*), sum(quantity), sum(price * (1 - discount)), avg(price) FROM bench.lines WHERE shipped < '2026-06-01' GROUP BY 1, 2 ORDER BY 1, 2;
-- dearest lines
SELECT "order", line, price FROM bench.lines ORDER BY price DESC, "order", line LIMIT 10;
-- two tables
SELECT carrier, count(*) FILTER (WHERE urgency < 2), count(*) FROM bench.orders o JOIN bench.lines l ON l."order" = o.id
WHERE carrier IN ('air', 'sea') AND shipped > promised AND shipped BETWEEN '2023-01-01' AND '2023-12-31' GROUP BY 1 ORDER BY 1;
-- three tables, top ten
SELECT o.id, sum(price * (1 - discount)) AS due FROM bench.buyers b JOIN bench.orders o ON o.buyer = b.id JOIN bench.lines l ON l."order" = o.id
WHERE trade = 2 AND placed < '2023-03-01' AND shipped > '2023-03-01' GROUP BY o.id ORDER BY due DESC, o.id LIMIT 10;
-- five tables
SELECT c.name, sum(price * (1 - discount)) FROM bench.buyers b, bench.orders o, bench.lines l, bench.vendors v, bench.countries c
WHERE o.buyer = b.id AND l."order" = o.id AND l.vendor = v.id AND v.country = b.country AND c.id = v.country AND continent = 1
  AND placed BETWEEN '2021-01-01' AND '2021-12-31' GROUP BY 1 ORDER BY 1;
-- six tables
SELECT c.name, extract(year FROM placed), sum(price - cost * quantity)
FROM bench.products p JOIN bench.lines l ON l.product = p.id JOIN bench.stock s ON s.product = l.product AND s.vendor = l.vendor
JOIN bench.vendors v ON v.id = l.vendor JOIN bench.countries c ON c.id = v.country JOIN bench.orders o ON o.id = l."order"
WHERE p.name LIKE 'a%' GROUP BY 1, 2 ORDER BY 1, 2;
-- rare products
SELECT v.country, sum(price) FROM bench.products p JOIN bench.lines l ON l.product = p.id JOIN bench.orders o ON o.id = l."order"
JOIN bench.buyers b ON b.id = o.buyer JOIN bench.vendors v ON v.id = l.vendor WHERE kind = 'kind 9' AND trade < 3 GROUP BY 1 ORDER BY 1;
-- exists
SELECT urgency, count(*) FROM bench.orders o WHERE placed BETWEEN '2022-04-01' AND '2022-06-30'
  AND EXISTS (SELECT FROM bench.lines l WHERE l."order" = o.id AND shipped > promised) GROUP BY 1 ORDER BY 1;
-- not exists
SELECT country, count(*), sum(balance) FROM bench.buyers b WHERE balance > (SELECT avg(balance) FROM bench.buyers)
  AND NOT EXISTS (SELECT FROM bench.orders o WHERE o.buyer = b.id) GROUP BY 1 ORDER BY 1;
-- outer join
SELECT orders, count(*) FROM (
    SELECT count(o.id) AS orders FROM bench.buyers b LEFT JOIN bench.orders o ON o.buyer = b.id AND remark NOT LIKE '%abc%' GROUP BY b.id
) counted GROUP BY 1 ORDER BY 1;
-- correlated average
SELECT sum(price) FROM bench.products p JOIN bench.lines l ON l.product = p.id
WHERE brand = 3 AND size < 3 AND quantity < (SELECT avg(quantity) / 4 FROM bench.lines other WHERE other.product = p.id);
-- in, with having
SELECT b.name, o.id, total FROM bench.buyers b JOIN bench.orders o ON o.buyer = b.id
WHERE o.id IN (SELECT "order" FROM bench.lines GROUP BY 1 HAVING sum(quantity) > 290) ORDER BY total DESC, o.id LIMIT 50;
-- common table
WITH sold AS (SELECT vendor, sum(price) AS amount FROM bench.lines WHERE shipped BETWEEN '2024-01-01' AND '2024-03-31' GROUP BY 1)
SELECT name, amount FROM bench.vendors JOIN sold ON vendor = id WHERE amount = (SELECT max(amount) FROM sold) ORDER BY 1;
-- window
SELECT count(*), sum(total) FROM (SELECT total, rank() OVER (PARTITION BY buyer ORDER BY total DESC) FROM bench.orders) ranked WHERE rank = 1;
-- keyless, grouped
SELECT date_trunc('month', at), count(*), max(buyer) FROM bench.visits GROUP BY 1 ORDER BY 1;
-- keyless, first page
SELECT * FROM bench.visits ORDER BY at LIMIT 20;
-- first page
SELECT * FROM bench.orders ORDER BY id LIMIT 20;
