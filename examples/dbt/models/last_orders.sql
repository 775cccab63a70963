{{ config(materialized='incremental', incremental_strategy='merge', unique_key='customer', on_schema_change='append_new_columns') }}
select customer, max(order_id) as order_id from {{ ref('known_orders') }} where day = date '{{ var("day") }}' group by customer
