<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lineal-format</artifactId>
  <description>Parquet, CSV and JSON Lines files</description>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
