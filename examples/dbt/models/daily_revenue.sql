{{ config(materialized='incremental', incremental_strategy='insert_overwrite', partition_by=['day']) }}
select sum(amount) as revenue, day from {{ ref('known_orders') }} where day = date '{{ var("day") }}' group by day
