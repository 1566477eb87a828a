<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.gridshed</groupId>
    <artifactId>gridshed</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>gridshed-simulator</artifactId>
  <description>Fleet, appliance models, faults, scenario runner and history checker</description>

  <dependencies>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-connector</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-agent</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-cell</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.gridshed</groupId>
      <artifactId>gridshed-center</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.jimfs</groupId>
      <artifactId>jimfs</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
