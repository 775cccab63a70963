<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lineal</groupId>
    <artifactId>lineal</artifactId>
    <version>0.4.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lineal-simulator</artifactId>
  <description>Deterministic simulator of the scheduler, log and commit</description>

  <dependencies>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-transaction</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-scheduler</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-shuffle</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.lineal</groupId>
      <artifactId>lineal-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
