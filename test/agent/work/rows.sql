-- The application's data, for :orders orders.
INSERT INTO shop_customer (name, email) SELECT 'Customer ' || n, n || '@example.com' FROM generate_series(1, :orders / 8) n;
INSERT INTO shop_product (name, price, stock, details)
SELECT 'Product ' || n, 1 + n % 500 + n % 100 / 100.0, 1000, jsonb_build_object('grade', n % 5) FROM generate_series(1, 2000) n;
INSERT INTO shop_order (customer_id, placed, status)
SELECT 1 + n % (:orders / 8), timestamptz '2025-01-01Z' + n * interval '1 minute', CASE n % 20 WHEN 0 THEN 'open' ELSE 'shipped' END
FROM generate_series(1, :orders) n;
INSERT INTO shop_item (order_id, product_id, quantity)
SELECT n, 1 + (n * 7 + line * 331) % 2000, 1 + (n + line) % 4 FROM generate_series(1, :orders) n, generate_series(1, 3) line;
VACUUM ANALYZE;
