INSERT INTO orders SELECT n, 1 + (n - 1) / 800 * 100 + n % 100, 1 + n * 7::int8 % 199, (ARRAY['paid', 'paid', 'new', 'paid', 'sent', 'sent', 'paid'])[1 + n % 7],
    n % 97, timestamp '2020-01-01' + n * interval '1 minute', repeat('n', 156), CASE n % 10 WHEN 0 THEN 1 + n / 100 ELSE 0 END FROM generate_series(:first, :last) n;
INSERT INTO items SELECT n, line, 1 + (n + line) % 5, repeat('n', 100) FROM generate_series(:first, :last) n, generate_series(1, 2) line WHERE n % 4 = 1 ORDER BY 1, 2;
