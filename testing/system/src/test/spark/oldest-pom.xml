<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.lineal</groupId>
  <artifactId>lineal-spark-iceberg-oldest</artifactId>
  <version>1</version>
  <description>The class path of IcebergShell.java with the oldest supported reader, which bin/spark-jars installs</description>

  <dependencies>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-sql_2.13</artifactId>
      <version>3.5.6</version>
    </dependency>
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-spark-runtime-3.5_2.13</artifactId>
      <version>1.10.0</version>
    </dependency>
  </dependencies>
</project>
