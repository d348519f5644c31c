-- 1. grouped totals
SELECT carrier, returned, count(*), sum(quantity), sum(price * (1 - discount)), avg(price) FROM bench.lines WHERE shipped < '2026-06-01' GROUP BY 1, 2 ORDER BY 1, 2;
-- 2. cheapest vendor
SELECT v.balance, v.name, c.name, p.id FROM bench.products p, bench.stock s, bench.vendors v, bench.countries c
WHERE s.product = p.id AND v.id = s.vendor AND c.id = v.country AND continent = 3 AND size = 15 AND kind LIKE '%1'
  AND cost = (SELECT min(cost) FROM bench.stock s2 JOIN bench.vendors v2 ON v2.id = s2.vendor JOIN bench.countries c2 ON c2.id = v2.country
              WHERE s2.product = p.id AND c2.continent = 3)
ORDER BY 1 DESC, 2, 4 LIMIT 100;
-- 3. three tables, top ten
SELECT o.id, sum(price * (1 - discount)) AS due FROM bench.buyers b JOIN bench.orders o ON o.buyer = b.id JOIN bench.lines l ON l."order" = o.id
WHERE trade = 2 AND placed < '2023-03-01' AND shipped > '2023-03-01' GROUP BY o.id ORDER BY due DESC, o.id LIMIT 10;
-- 4. exists
SELECT urgency, count(*) FROM bench.orders o WHERE placed BETWEEN '2022-04-01' AND '2022-06-30'
  AND EXISTS (SELECT FROM bench.lines l WHERE l."order" = o.id AND shipped > promised) GROUP BY 1 ORDER BY 1;
-- 5. five tables
SELECT c.name, sum(price * (1 - discount)) FROM bench.buyers b, bench.orders o, bench.lines l, bench.vendors v, bench.countries c
WHERE o.buyer = b.id AND l."order" = o.id AND l.vendor = v.id AND v.country = b.country AND c.id = v.country AND continent = 1
  AND placed BETWEEN '2021-01-01' AND '2021-12-31' GROUP BY 1 ORDER BY 1;
-- 6. filtered sum
SELECT sum(price * discount) FROM bench.lines WHERE shipped >= '2022-01-01' AND shipped < '2023-01-01' AND discount > 0.07 AND quantity < 20;
-- 7. trade of two countries
SELECT seller, payer, year, sum(due) FROM (
    SELECT cv.name AS seller, cb.name AS payer, extract(year FROM shipped) AS year, price * (1 - discount) AS due
    FROM bench.vendors v, bench.lines l, bench.orders o, bench.buyers b, bench.countries cv, bench.countries cb
    WHERE v.id = l.vendor AND o.id = l."order" AND b.id = o.buyer AND cv.id = v.country AND cb.id = b.country AND shipped BETWEEN '2022-01-01' AND '2023-12-31'
      AND (cv.name = 'country 4' AND cb.name = 'country 9' OR cv.name = 'country 9' AND cb.name = 'country 4')
) flows GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
-- 8. market share
SELECT year, sum(CASE WHEN seller = 'country 2' THEN due ELSE 0 END) / sum(due) FROM (
    SELECT extract(year FROM placed) AS year, price * (1 - discount) AS due, cv.name AS seller
    FROM bench.products p, bench.vendors v, bench.lines l, bench.orders o, bench.buyers b, bench.countries cb, bench.countries cv
    WHERE p.id = l.product AND v.id = l.vendor AND o.id = l."order" AND b.id = o.buyer AND cb.id = b.country AND cv.id = v.country
      AND cb.continent = 2 AND placed BETWEEN '2022-01-01' AND '2023-12-31' AND kind = 'kind 17'
) sales GROUP BY 1 ORDER BY 1;
-- 9. six tables
SELECT c.name, extract(year FROM placed), sum(price - cost * quantity)
FROM bench.products p JOIN bench.lines l ON l.product = p.id JOIN bench.stock s ON s.product = l.product AND s.vendor = l.vendor
JOIN bench.vendors v ON v.id = l.vendor JOIN bench.countries c ON c.id = v.country JOIN bench.orders o ON o.id = l."order"
WHERE p.name LIKE 'a%' GROUP BY 1, 2 ORDER BY 1, 2;
-- 10. returned goods
SELECT b.id, b.name, sum(price * (1 - discount)) AS lost, b.balance, c.name, address FROM bench.buyers b, bench.orders o, bench.lines l, bench.countries c
WHERE b.id = o.buyer AND l."order" = o.id AND c.id = b.country AND returned AND placed >= '2021-10-01' AND placed < '2022-01-01'
GROUP BY b.id, b.name, b.balance, c.name, address ORDER BY lost DESC, b.id LIMIT 20;
-- 11. valuable stock
SELECT product, sum(cost * held) AS worth FROM bench.stock s, bench.vendors v, bench.countries c WHERE v.id = s.vendor AND c.id = v.country AND c.name = 'country 7'
GROUP BY 1 HAVING sum(cost * held) > (
    SELECT sum(cost * held) / 2000 FROM bench.stock s, bench.vendors v, bench.countries c WHERE v.id = s.vendor AND c.id = v.country AND c.name = 'country 7')
ORDER BY 2 DESC, 1;
-- 12. two tables
SELECT carrier, count(*) FILTER (WHERE urgency < 2), count(*) FROM bench.orders o JOIN bench.lines l ON l."order" = o.id
WHERE carrier IN ('air', 'sea') AND shipped > promised AND shipped BETWEEN '2023-01-01' AND '2023-12-31' GROUP BY 1 ORDER BY 1;
-- 13. outer join
SELECT orders, count(*) FROM (
    SELECT count(o.id) AS orders FROM bench.buyers b LEFT JOIN bench.orders o ON o.buyer = b.id AND remark NOT LIKE '%abc%' GROUP BY b.id
) counted GROUP BY 1 ORDER BY 1;
-- 14. share of a month
SELECT 100 * sum(CASE WHEN kind LIKE 'kind 1%' THEN price * (1 - discount) ELSE 0 END) / sum(price * (1 - discount))
FROM bench.lines l JOIN bench.products p ON p.id = l.product WHERE shipped >= '2023-09-01' AND shipped < '2023-10-01';
-- 15. common table
WITH sold AS (SELECT vendor, sum(price) AS amount FROM bench.lines WHERE shipped BETWEEN '2024-01-01' AND '2024-03-31' GROUP BY 1)
SELECT name, amount FROM bench.vendors JOIN sold ON vendor = id WHERE amount = (SELECT max(amount) FROM sold) ORDER BY 1;
-- 16. not in
SELECT brand, kind, size, count(DISTINCT vendor) AS vendors FROM bench.stock s JOIN bench.products p ON p.id = s.product
WHERE brand <> 4 AND kind NOT LIKE 'kind 2%' AND size IN (3, 9, 14, 19, 23, 36, 45, 49) AND vendor NOT IN (SELECT id FROM bench.vendors WHERE name LIKE '%77%')
GROUP BY 1, 2, 3 ORDER BY vendors DESC, 1, 2, 3;
-- 17. correlated average
SELECT sum(price) FROM bench.products p JOIN bench.lines l ON l.product = p.id
WHERE brand = 3 AND size < 3 AND quantity < (SELECT avg(quantity) / 4 FROM bench.lines other WHERE other.product = p.id);
-- 18. in, with having
SELECT b.name, o.id, total FROM bench.buyers b JOIN bench.orders o ON o.buyer = b.id
WHERE o.id IN (SELECT "order" FROM bench.lines GROUP BY 1 HAVING sum(quantity) > 290) ORDER BY total DESC, o.id LIMIT 50;
-- 19. three alternatives
SELECT sum(price * (1 - discount)) FROM bench.lines l, bench.products p
WHERE p.id = l.product AND brand = 2 AND size BETWEEN 1 AND 2 AND quantity BETWEEN 1 AND 11 AND carrier IN ('air', 'post')
   OR p.id = l.product AND brand = 13 AND size BETWEEN 1 AND 3 AND quantity BETWEEN 10 AND 20 AND carrier IN ('air', 'post')
   OR p.id = l.product AND brand = 24 AND size BETWEEN 1 AND 4 AND quantity BETWEEN 20 AND 30 AND carrier IN ('air', 'post');
-- 20. nested in
SELECT v.name FROM bench.vendors v JOIN bench.countries c ON c.id = v.country WHERE c.name = 'country 3' AND v.id IN (
    SELECT vendor FROM bench.stock s WHERE product IN (SELECT id FROM bench.products WHERE name LIKE 'f0%' OR name LIKE 'f1%') AND held > (
        SELECT sum(quantity) / 2 FROM bench.lines l WHERE l.product = s.product AND l.vendor = s.vendor AND shipped >= '2022-01-01' AND shipped < '2023-01-01'))
ORDER BY 1;
-- 21. the only late vendor
SELECT v.name, count(*) AS late FROM bench.vendors v, bench.lines l, bench.orders o, bench.countries c
WHERE v.id = l.vendor AND o.id = l."order" AND c.id = v.country AND c.name = 'country 20' AND urgency < 2 AND l.shipped > l.promised
  AND EXISTS (SELECT FROM bench.lines other WHERE other."order" = l."order" AND other.vendor <> l.vendor)
  AND NOT EXISTS (SELECT FROM bench.lines other WHERE other."order" = l."order" AND other.vendor <> l.vendor AND other.shipped > other.promised)
GROUP BY 1 ORDER BY late DESC, 1 LIMIT 100;
-- 22. not exists
SELECT country, count(*), sum(balance) FROM bench.buyers b WHERE balance > (SELECT avg(balance) FROM bench.buyers)
  AND NOT EXISTS (SELECT FROM bench.orders o WHERE o.buyer = b.id) GROUP BY 1 ORDER BY 1;
