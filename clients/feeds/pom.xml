<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.harborwatch</groupId>
    <artifactId>harbor-watch</artifactId>
    <version>0.10.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>harbor-watch-feeds</artifactId>
  <description>Sensor formats and live feeds.</description>

  <dependencies>
    <dependency>
      <groupId>org.harborwatch</groupId>
      <artifactId>harbor-watch-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.harborwatch</groupId>
      <artifactId>harbor-watch-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.harborwatch</groupId>
      <artifactId>harbor-watch-tracking</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml</groupId>
      <artifactId>aalto-xml</artifactId>
      <version>1.3.3</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>net.sf.geographiclib</groupId>
      <artifactId>GeographicLib-Java</artifactId>
      <version>2.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.harborwatch</groupId>
      <artifactId>harbor-watch-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
