-- count
SELECT count(*) FROM bench.lines;
-- dearest lines
SELECT "order", line, price FROM bench.lines ORDER BY price DESC, "order", line LIMIT 10;
-- rare products
SELECT v.country, sum(price) FROM bench.products p JOIN bench.lines l ON l.product = p.id JOIN bench.orders o ON o.id = l."order"
JOIN bench.buyers b ON b.id = o.buyer JOIN bench.vendors v ON v.id = l.vendor WHERE kind = 'kind 9' AND trade < 3 GROUP BY 1 ORDER BY 1;
-- window
SELECT count(*), sum(total) FROM (SELECT total, rank() OVER (PARTITION BY buyer ORDER BY total DESC) FROM bench.orders) ranked WHERE rank = 1;
-- keyless, grouped
SELECT date_trunc('month', at), count(*), max(buyer) FROM bench.visits GROUP BY 1 ORDER BY 1;
