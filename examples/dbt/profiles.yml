# The session method connects to the URL in SPARK_REMOTE.
lineal:
  target: local
  outputs:
    local:
      type: spark
      method: session
      host: unused
      schema: shop
      # The adapter asks for Spark's legacy mode, in which a bad cast or an overflow is no error.
      server_side_parameters: {spark.lineal.force_ansi: "true"}
