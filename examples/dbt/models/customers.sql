{{ config(materialized='table') }}
select customer, count(*) as order_count, sum(amount) as revenue from {{ ref('known_orders') }} group by customer
