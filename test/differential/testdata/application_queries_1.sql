-- user_orders_not_deleted
SELECT * FROM orders WHERE user_id = 5000 AND deleted_at IS NULL;
-- user_orders_in_common_status
SELECT * FROM orders WHERE user_id = 7000 AND status = 'delivered' ORDER BY created_at DESC, id;
-- largest_user_in_rare_status
SELECT * FROM orders WHERE user_id = 1 AND status = 'disputed' ORDER BY created_at DESC, id;
-- keyset_page_of_large_tenant
SELECT * FROM orders WHERE tenant_id = 1 AND id > 500000 ORDER BY id LIMIT 20;
-- latest_orders_of_largest_user
SELECT * FROM orders WHERE user_id = 1 ORDER BY id DESC LIMIT 10;
-- latest_orders_of_small_user
SELECT * FROM orders WHERE user_id = 60000 ORDER BY id DESC LIMIT 10;
-- latest_order_time_of_tenant
SELECT max(created_at) FROM orders WHERE tenant_id = 1;
-- newest_orders
SELECT * FROM orders ORDER BY created_at DESC, id LIMIT 20;
-- first_groups
SELECT user_id, count(*) FROM orders WHERE user_id > 100 GROUP BY user_id ORDER BY user_id LIMIT 20;
-- distinct_shipping_days
SELECT DISTINCT shipped_on FROM orders WHERE shipped_on IS NOT NULL ORDER BY shipped_on DESC LIMIT 5;
-- activity_feed
SELECT 'order' AS kind, user_id, created_at FROM orders UNION ALL SELECT 'review', user_id, created_at FROM reviews
ORDER BY created_at DESC, kind, user_id LIMIT 30;
-- shipped_last_week
SELECT count(*), sum(total) FROM orders WHERE shipped_on >= date '2024-11-28' - interval '7 days';
-- condition_across_tables
SELECT o.id, u.email FROM orders o JOIN users u ON u.id = o.user_id
WHERE (o.status = 'disputed' AND u.country = 'JP') OR (o.id = 77 AND u.country = 'US');
-- orders_of_user_by_name
SELECT o.* FROM orders o JOIN users u ON u.id = o.user_id WHERE u.name = 'Name b7a78274';
-- orders_of_staff
SELECT count(*), sum(o.total) FROM orders o JOIN users u ON u.id = o.user_id WHERE u.is_staff;
-- items_of_coupon
SELECT i.* FROM order_items i JOIN orders o ON o.id = i.order_id WHERE o.coupon = 'CODE42';
-- order_page
SELECT o.id, u.email, p.title, i.quantity, c.name FROM orders o JOIN users u ON u.id = o.user_id
JOIN order_items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id
LEFT JOIN categories c ON c.id = p.category_id WHERE o.id = 876543 ORDER BY i.id;
-- preload_items
SELECT * FROM order_items WHERE order_id IN (700001, 710002, 720003, 730004, 740005, 750006, 760007, 770008);
-- login
SELECT * FROM users WHERE lower(email) = lower('user4242@example.com') AND deleted_at IS NULL LIMIT 1;
-- admin_list_with_user
SELECT o.id, o.total, u.name FROM orders o LEFT JOIN users u ON u.id = o.user_id WHERE o.deleted_at IS NULL
ORDER BY o.created_at DESC, o.id DESC LIMIT 50 OFFSET 500;
-- page_with_total_count
SELECT *, count(*) OVER () FROM orders WHERE deleted_at IS NULL ORDER BY id LIMIT 20;
-- count_all
SELECT count(*) FROM orders;
-- count_pending
SELECT count(*) FROM orders WHERE status = 'pending' AND deleted_at IS NULL;
-- revenue_by_status
SELECT status, count(*), sum(total), avg(total) FROM orders GROUP BY status ORDER BY status;
-- revenue_by_month
SELECT date_trunc('month', created_at) AS month, sum(total) FROM orders WHERE status = 'delivered' GROUP BY 1 ORDER BY 1;
-- revenue_by_day_of_one_month
SELECT created_at::date, count(*), sum(total) FROM orders
WHERE created_at >= '2024-03-01' AND created_at < '2024-04-01' GROUP BY 1 ORDER BY 1;
-- top_customers
SELECT u.id, u.name, sum(o.total) AS spent FROM users u JOIN orders o ON o.user_id = u.id
GROUP BY u.id ORDER BY spent DESC, u.id LIMIT 10;
-- revenue_by_country
SELECT u.country, count(*), sum(o.total) FROM orders o JOIN users u ON u.id = o.user_id GROUP BY u.country ORDER BY 1;
-- revenue_by_category
SELECT c.name, sum(i.quantity * i.price) AS revenue FROM order_items i JOIN products p ON p.id = i.product_id
JOIN categories c ON c.id = p.category_id GROUP BY c.name ORDER BY revenue DESC, c.name LIMIT 10;
-- best_sellers_of_week
SELECT p.id, p.title, sum(i.quantity) AS sold FROM products p JOIN order_items i ON i.product_id = p.id
JOIN orders o ON o.id = i.order_id WHERE o.created_at BETWEEN '2024-10-01' AND '2024-10-08'
GROUP BY p.id ORDER BY sold DESC, p.id LIMIT 10;
-- users_without_orders
SELECT count(*) FROM users u WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.user_id = u.id);
-- users_with_disputes
SELECT u.id, u.email FROM users u WHERE u.id IN (SELECT user_id FROM orders WHERE status = 'disputed') ORDER BY u.id;
-- users_with_order_counts
SELECT u.id, (SELECT count(*) FROM orders o WHERE o.user_id = u.id) FROM users u WHERE u.tenant_id = 150 ORDER BY u.id;
-- products_with_ratings
SELECT p.id, p.title, avg(r.rating), count(r.id) FROM products p LEFT JOIN reviews r ON r.product_id = p.id
WHERE p.category_id = 40 GROUP BY p.id ORDER BY p.id;
-- latest_reviews_of_each_product
SELECT p.id, r.rating, r.created_at FROM products p, LATERAL (SELECT * FROM reviews WHERE product_id = p.id
ORDER BY created_at DESC LIMIT 3) r WHERE p.category_id = 2;
-- largest_orders
SELECT id, total FROM orders ORDER BY total DESC, id LIMIT 100;
-- search_notes
SELECT id FROM orders WHERE note LIKE '%abcde%';
-- distinct_buyers
SELECT count(DISTINCT user_id) FROM orders WHERE created_at >= '2024-01-01';
-- largest_order_of_each_user
SELECT count(*), sum(total) FROM (SELECT total, row_number() OVER (PARTITION BY user_id ORDER BY total DESC) AS position
FROM orders WHERE tenant_id = 2) ranked WHERE position = 1;
-- products_in_category_tree
WITH RECURSIVE tree AS (SELECT id FROM categories WHERE id = 3 UNION ALL
SELECT c.id FROM categories c JOIN tree ON c.parent_id = tree.id)
SELECT count(*) FROM products WHERE category_id IN (SELECT id FROM tree) AND attributes ->> 'color' = 'red';
